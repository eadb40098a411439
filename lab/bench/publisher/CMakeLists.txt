kestrel_part(publisher LINKS kestrel_recording PACKAGES hiredis)
