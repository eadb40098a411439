kestrel_part(checkpoint LINKS kestrel_store kestrel_os PACKAGES libzstd)
