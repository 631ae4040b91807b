# A thousand nodes

    cargo xtask scale --nodes 300 --save figures.json
