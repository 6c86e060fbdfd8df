# key_value_store.h needs no library, so that the replica and the simulator do not link RocksDB.
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
find_package(absl REQUIRED)
fleetbrain_add_library(storage fleetbrain::common absl::flat_hash_set fmt::fmt Threads::Threads)
target_link_libraries(fleetbrain_storage PRIVATE ${rocksdb_LINK_LIBRARIES})
