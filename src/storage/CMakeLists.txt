# key_value_store.h needs no library, so that the replica and the simulator do not link RocksDB.
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
fleetbrain_add_library(storage fleetbrain::common fmt::fmt Threads::Threads)
target_link_libraries(fleetbrain_storage PRIVATE ${rocksdb_LINK_LIBRARIES})
