kestrel_part(receiver_cost LINKS kestrel_wire)
