kestrel_part(generate PACKAGES fmt TEST_LINKS PkgConfig::zstd)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
