kestrel_part(checkpoint LINKS kestrel_loads kestrel_os kestrel_store PACKAGES libzstd)
