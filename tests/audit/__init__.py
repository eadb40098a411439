"""An outside check of a feed's promises, through public interfaces alone. See README.md."""
