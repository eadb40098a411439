kestrel_part(inbox LINKS kestrel_files kestrel_os PACKAGES libsodium)
