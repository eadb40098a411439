kestrel_part(config LINKS kestrel_record PACKAGES tomlplusplus)
