kestrel_part(csv LINKS kestrel_record csv PACKAGES libarchive zlib TEST_LINKS kestrel_os)
