kestrel_part(loads LINKS kestrel_record PACKAGES libxxhash)
