kestrel_part(generate LINKS kestrel_workload PACKAGES fmt absl_flat_hash_set TEST_LINKS PkgConfig::zstd)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
