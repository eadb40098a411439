"""Runs real `kestrel` processes, for the end-to-end tests, the demo and the lab's scripts."""
