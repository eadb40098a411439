kestrel_part(csv LINKS kestrel_record csv PACKAGES libarchive zlib)
