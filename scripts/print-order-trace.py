#!/usr/bin/env python3
"""Prints the phases of the traced orders."""
import glob, os, collections, numpy as np
ev={}
for f in sorted(glob.glob('/dev/shm/trace/*.events')):
    a=np.fromfile(f,dtype=np.int64).reshape(-1,4); a=a[a[:,0]>0][:-1]
    if len(a): ev[os.path.basename(f)[:-7]]=a
def first(prefix,kind):
    d={}
    for n,a in ev.items():
        if n.startswith(prefix):
            for t,_,k,v in a[a[:,1]==kind].tolist():
                if k not in d or t<d[k][0]: d[k]=(t,n,v)
    return d
sched,done,csend,crecv=first('client',1),first('client',12),first('client',2),first('client',11)
brecv,order,back=first('broker',3),first('broker',4),first('broker',10)
brk={n:first(n,3) for n in ev if n[0]=='b'}
tr={};ts={}
for n,a in ev.items():
    if n[0]=='s':
        for kind,d in((7,tr),(8,ts)):
            x=a[a[:,1]==kind]; x=x[np.lexsort((x[:,0],x[:,2]))]; d[n]=(np.ascontiguousarray(x[:,2]),x[:,0])
rows=[];meta=[]
for k,(t0,c,delay) in sched.items():
    if not all(k in d for d in(done,csend,crecv,brecv,order,back)): continue
    to,owner,e=order[k]
    if k not in brk[owner]: continue
    m=[]; bn=back[k][1]
    for n in tr:
        i=tr[n][0].searchsorted(e); j=ts[n][0].searchsorted(e)
        if i<len(tr[n][0]) and tr[n][0][i]==e and j<len(ts[n][0]) and ts[n][0][j]>>40==e>>40:
            za,zb=sorted((n[8],bn[7])); way={'ab':350000,'ac':500000,'bc':650000}.get(za+zb,0)
            m.append((ts[n][1][j]+way,ts[n][1][j],tr[n][1][i],n))
    if len(m)<2: continue
    _,s,r,tn=sorted(m)[1]
    rows.append((t0,t0+delay,csend[k][0],brecv[k][0],brk[owner][k][0],to,r,s,back[k][0],crecv[k][0],done[k][0])); meta.append((c,brecv[k][1],owner,tn,bn,done[k][2]))
T=np.array(rows); D=np.diff(T)/1e6; L=(T[:,-1]-T[:,0])/1e6
p50,p99=np.percentile(L,[50,99]); typ=(L>=np.percentile(L,45))&(L<=np.percentile(L,55)); slow=L>=p99
print(f'{len(L)}/{len(sched)} orders, {(T[:,0].max()-T[:,0].min())/1e9:.1f}s, p50 {p50:.2f} p90 {np.percentile(L,90):.2f} p99 {p99:.2f} max {L.max():.0f}')
print('phase: mean of typical(45-55%), mean of slowest1%, own p50,p90,p99, longest in % of slowest')
top=D[slow].argmax(1)
for i,n in enumerate('generator client-queue client>broker follower>owner ordering owner>target wal synced>ack broker>client callback'.split()):
    print(n,f'{D[typ,i].mean():.2f} {D[slow,i].mean():.2f}',*[f'{x:.2f}' for x in np.percentile(D[:,i],[50,90,99])],f'{100*(top==i).mean():.0f}%')
ms=(T[:,0]-T[:,0].min())//1000000; cnt=np.bincount(ms); w=np.convolve(cnt,np.ones(5))[4:]/5
burst=np.zeros(len(cnt)+20,bool)
for b in np.nonzero(w>2.2*cnt.mean())[0]: burst[b:b+10]=True
def sh(x): return f'{100*x.mean():.0f}/{100*x[slow].mean():.0f}'
print('% of all/slowest: burst+5ms',sh(burst[ms]),'stream0',sh(np.array([m[5]==0 for m in meta])),*[o[7:]+' '+sh(np.array([m[2]==o for m in meta])) for o in sorted({m[2] for m in meta})])
q=np.sort(np.bincount(ms[slow]//250))[::-1]; print(f'worst 3 of {len(q)} quarter seconds hold {100*q[:3].sum()/q.sum():.0f}% of slowest')
its={n:a[a[:,1]==20] for n,a in ev.items()}
for role in('client','broker','storage'):
    xs=[x for n,x in its.items() if n.startswith(role)]; x=np.concatenate(xs); span=(x[:,0].max()-x[:,0].min())
    o=np.argsort(x[:,2]); c=np.cumsum(x[o,2]); lg=x[:,2]>3e6
    print(role,f'in iterations {x[:,2].sum()/span:.2f} cpu {x[:,3].sum()/span:.2f}; time-weighted p50 {x[o,2][c.searchsorted(c[-1]*.5)]/1e6:.2f} p99 {x[o,2][c.searchsorted(c[-1]*.99)]/1e6:.1f}; >3ms: {100*x[lg,2].sum()/c[-1]:.0f}% of time, on cpu {100*x[lg,3].sum()/max(1,x[lg,2].sum()):.0f}%; each',*[f'{y[:,2].sum()/span:.2f}' for y in xs])
# What the receiving server did during a slow order's longest phase.
acc=collections.Counter()
for i,p in zip(np.nonzero(slow)[0],top):
    n={2:meta[i][1],3:meta[i][2],4:meta[i][2],5:meta[i][3],6:meta[i][3],7:meta[i][4]}.get(p)
    if not n: continue
    x=its[n]; a,b=T[i,p],T[i,p+1]; x=x[max(0,x[:,0].searchsorted(a)-1):x[:,0].searchsorted(b)]
    ov=np.clip(np.minimum(b,x[:,0]+x[:,2])-np.maximum(a,x[:,0]),0,None); cpu=(ov*np.minimum(1,x[:,3]/np.maximum(1,x[:,2]))).sum()
    acc['computing']+=cpu; acc['off cpu in an iteration']+=ov.sum()-cpu; acc['between iterations']+=b-a-ov.sum()
print('receiving server in the longest phase of slowest:',*[f'{k} {100*v/sum(acc.values()):.0f}%;' for k,v in acc.items()])
