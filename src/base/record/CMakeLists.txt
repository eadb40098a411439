kestrel_part(record PACKAGES fmt)
