kestrel_part(table LINKS kestrel_record csv PACKAGES libarchive zlib)
