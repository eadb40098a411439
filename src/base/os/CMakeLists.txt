kestrel_part(os LINKS kestrel_record PACKAGES libisal)
