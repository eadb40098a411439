kestrel_part(checkpoint LINKS kestrel_os kestrel_store PACKAGES libzstd)
