#include "compaction_backlog.h"

#include <rocksdb/db.h>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

using Database = std::unique_ptr<rocksdb::DB>;

// Twice the count that starts a compaction.
constexpr std::size_t kFileCount = 8;

Result<> to_result(const rocksdb::Status& status) {
  return status.ok() ? Result<>() : Error{status.ToString()};
}

Result<Database> open_database(const std::filesystem::path& directory) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.disable_auto_compactions = true;
  options.compression = rocksdb::kLZ4Compression;
  rocksdb::DB* database = nullptr;
  RETURN_IF_ERROR(to_result(rocksdb::DB::Open(options, directory, &database)));
  return Database(database);
}

// Copies every kFileCount-th record, starting with record `file_index`.
Result<> copy_records(rocksdb::DB& source, rocksdb::DB& destination, std::size_t file_index) {
  const std::unique_ptr<rocksdb::Iterator> iterator(source.NewIterator({}));
  rocksdb::WriteBatch batch;
  std::size_t record_index = 0;
  for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) {
    if (record_index++ % kFileCount == file_index) {
      RETURN_IF_ERROR(to_result(batch.Put(iterator->key(), iterator->value())));
    }
  }
  RETURN_IF_ERROR(to_result(iterator->status()));
  RETURN_IF_ERROR(to_result(destination.Write({}, &batch)));
  return to_result(destination.Flush({}));
}

}  // namespace

Result<> create_compaction_backlog(const std::filesystem::path& store_directory) {
  const std::filesystem::path source_directory = store_directory.string() + ".source";
  std::filesystem::rename(store_directory, source_directory);
  Result<Database> source = open_database(source_directory);
  RETURN_IF_ERROR(source);
  const Result<Database> destination = open_database(store_directory);
  RETURN_IF_ERROR(destination);
  for (std::size_t file_index = 0; file_index < kFileCount; ++file_index) {
    RETURN_IF_ERROR(copy_records(**source, **destination, file_index));
  }
  source->reset();
  std::filesystem::remove_all(source_directory);
  return {};
}

}  // namespace fleetbrain
