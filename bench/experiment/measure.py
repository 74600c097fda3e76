"""Usage: measure.py NODES RATE_PER_CORE VALUE_BYTES WARMUP_S DURATION_S [SWITCH=VALUE ...] [--flag=value ...]"""
import collections, glob, json, os, re, shutil, subprocess, sys, tempfile, threading, time
nodes, rate, size, warmup, duration = map(int, sys.argv[1:6])
directory = tempfile.mkdtemp(dir='/dev/shm')
environment = dict(os.environ, X_STATS=directory, **{'X_' + a.split('=')[0]: a.split('=')[1] for a in sys.argv[6:] if a[0] != '-'})
samples = []
def collect_samples():
    while True:
        total = collections.Counter()
        for path in glob.glob(directory + '/*.json'):
            total.update(json.load(open(path)))
        total.update({'d%d' % i: int(v) for i, v in enumerate(open('/sys/block/vda/stat').read().split())})
        for line in open('/proc/stat').readlines()[1:1 + nodes]:
            name, *ticks = line.split()
            total[name] = sum(int(ticks[i]) for i in (0, 2, 5, 6, 7))
            total['steal'] += int(ticks[7])
        samples.append((time.time(), total))
        time.sleep(1)
threading.Thread(target=collect_samples, daemon=True).start()
process = subprocess.Popen(['bin/bench/bench', 'parcel', f'--nodes={nodes}', f'--shards={nodes*20//3}', f'--rate={nodes*rate}', f'--value-bytes={size}',
    f'--warmup={warmup}s', f'--duration={duration}s'] + [a for a in sys.argv[6:] if a[0] == '-'], env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print('==', *sys.argv[1:])
for line in process.stdout:
    if line.startswith('rate '):
        window = samples[-duration:-2]
    if re.match(r'rate |    (write|current|errors|limits)|.*rror', line):
        print(re.sub(r' +', ' ', re.sub(', seed.*', '', line.strip()))[:130])
elapsed = window[-1][0] - window[0][0]
d = collections.defaultdict(float, {k: (v - window[0][1][k]) / elapsed for k, v in window[-1][1].items()})
print('MB/s', *['%s=%.0f' % (k[2:], d[k] / 1e6) for k in sorted(d) if k[:2] == 'b_'])
print('/s,ms,%>10ms', *['%s=%.1f,%.2f,%.1f' % (k[2:], d[k], d['t' + k[1:]] / d[k] / 1e6, 100 * d['s' + k[1:]] / d[k]) for k in sorted(d) if k[:2] == 'n_' and d[k]])
print('dev rMB=%.0f wMB=%.0f w=%.0f,%.2fms busy=%.0f%% discardMB=%.0f,%.0fms/s flush=%.0f,%.2fms' % (d['d2']*512e-6, d['d6']*512e-6, d['d4'], d['d7']/d['d4'], d['d9']/10, d['d13']*512e-6, d['d14'], d['d15'], d['d16']/d['d15']),
    [round((b[1]['d6'] - a[1]['d6']) * 512e-6 / (b[0] - a[0])) for a, b in zip(window[::4], window[4::4])], flush=True)
steps = [collections.Counter({k: v - a[1][k] for k, v in b[1].items()}) for a, b in zip(samples[::5], samples[5::5])]
for name, key, unit in ('snapshotMB', 'b_unspecified.sst', 1e6), ('compactMB', 'b_compaction.sst', 1e6), ('rewriteMB', 'b_rewrite.blob', 1e6), ('devMB', 'd6', 1e6 / 512), ('delayms', 'delay', 1e6), ('throttled', 'throttled', 1), ('congested', 'congested', 1e9), ('slowsync', 's_log', 1), ('steal%', 'steal', 1):
    print(name, *[round(step[key] / unit / 5) for step in steps])
print('syncms', *['%.1f' % (step['t_log'] / max(step['n_log'], 1) / 1e6) for step in steps])
print('maxcpu', *[max([v for k, v in step.items() if k[:3] == 'cpu'] + [0]) // 5 for step in steps])
shutil.rmtree(directory, ignore_errors=True)
print('total MB', *['%s=%.0f' % (k[2:], v / 1e6) for k, v in sorted(window[-1][1].items()) if k[:2] == 'b_'])
