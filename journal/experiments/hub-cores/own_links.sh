#!/bin/sh
# A stand-in for a hub of three answering processes, each with its own links to the nodes: three
# whole replicas on one machine, with no fronts. It runs at commit e7e2229.
#
#     own_links.sh FOLDER HOST
#
# Then copy FOLDER, start the hubs on HOST and the nodes elsewhere, and calibrate, as
# benchmarks/hosts.py describes. On three more hosts, with N from 0 to 2:
#
#     python benchmarks/hub.py FOLDER --hub N --rates 3000 3500 4000 4500 5000 --start-at TIME
set -e
python benchmarks/hosts.py kits "$1" --scorer scorers:Free \
    --hub "hub-0=$2,link_listen=0.0.0.0:7600,http_listen=0.0.0.0:7601" \
    --hub "hub-1=$2,link_listen=0.0.0.0:7610,http_listen=0.0.0.0:7611" \
    --hub "hub-2=$2,link_listen=0.0.0.0:7620,http_listen=0.0.0.0:7621"
sed -i '1i fronts = 0' "$1"/kits/hub-*/hub.toml
