kestrel_part(publishers LINKS kestrel_record PACKAGES openssl)
