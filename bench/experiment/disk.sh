d() { n=$1; shift; echo -n "$n: "; dd if=/dev/shm/perf-random of=probe.dat "$@" 2>&1 | tail -1 | sed 's/.*copied, //' | tr '\n' ';'; }
head -c 512M /dev/urandom > /dev/shm/perf-random
for i in 1 2 3; do
d newbuf bs=256k conv=fsync; d overbuf bs=256k conv=fsync,notrunc; s=$(date +%s%N); rm probe.dat; echo -n "rm $(( ($(date +%s%N)-s)/1000000 ))ms;"
d newdir bs=1M oflag=direct conv=fsync; d overdir bs=1M oflag=direct conv=fsync,notrunc; d sync4k bs=4k count=1000 oflag=direct,dsync conv=notrunc; d sync64k bs=64k count=1000 oflag=direct,dsync conv=notrunc;  s=$(date +%s%N); rm probe.dat; echo "rm $(( ($(date +%s%N)-s)/1000000 ))ms"
done; rm /dev/shm/perf-random
