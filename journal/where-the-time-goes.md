# Where the time goes

## 8 + 8 machines

*At 60,000 a second, is a commit within 1.5 times the floor's time on the same machines, also while one of them is paused? Is it quicker than 0.6.0, and at what rate does it break?*
One machine can't say, since its packets and wake-ups are cheap. The design study used the same shape.

*The first run had spells of seconds. Are those the permits', and which gap between writes is best?* The same shape, with both switched by the clock. It also gives the legs and the workers' profile, since we lost those files of the first.

## The full load

*With lone rations mended, does the whole scenario pass beside the floor, and where does its time go? Which gap suits 70 connections on a machine?* The first run's miss is understood.
Smaller clusters have neither so many connections nor so many machines of which one is always slow. Thirty workers' machines are enough, by what eight needed.
