kestrel_part(config LINKS kestrel_os PACKAGES tomlplusplus)
