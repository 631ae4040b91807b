"""Many real nodes on one host: what they cost, and whether they come through losing many at once.

    cargo xtask scale --nodes 100

`steps` is what is played, `traffic` the writes and panels and the check of their answers, and `costs`
what is read from /proc meanwhile, so this runs only on Linux.
"""
