#!/usr/bin/env python3
"""Splits `perf script` output by thread group and activity, in cores. Argument: samples per core."""
import sys,re,collections
G=[('broker',r'broker-'),('target',r'storage-'),('wal',r'wal-wr'),('client',r'orderbus'),('gen',r'load-'),('upload',r'ForkJoin|object|upload|s3'),('ctl',r'controller'),('jit',r'C[12] Comp'),('gc',r'Z[A-Z]'),('delay',r'delay_l'),('store',r'http-'),('idle','swapper'),('other','')]
A=[('disk',r'pwrite|shmem_file_write|shmem_file_read'),('router',r'net_rx_action'),('send',r'tcp_sendmsg|sys_sendto|sock_write'),('recv',r'tcp_recvmsg|sys_recvfrom|sock_read'),('poll',r'futex|epoll|nanosleep|sched_yield|eventfd|timerfd'),('fault',r'page_fault'),('kernel',r'\A[^\n]*kernel.kallsyms'),('tls',r'\A[^\n]*tcnative'),('user','')]
G=[(n,re.compile(p)) for n,p in G];A=[(n,re.compile(p)) for n,p in A]
c=collections.defaultdict(collections.Counter)
for s in sys.stdin.read().split('\n\n'):
    h,_,st=s.strip('\n').partition('\n')
    c[next(n for n,p in G if p.match(h.strip()))][next(n for n,p in A if p.search(st))]+=1
n=float(sys.argv[1]); print('cores total',*[a for a,_ in A])
for g,_ in G: print(g,*[f'{x/n:.2f}' for x in [sum(c[g].values())]+[c[g][a] for a,_ in A]])
