# Steps where the clocks change

The stand-in zones have since been [removed](influxql-levels.md). The steps are still cut as described here.

## The problem

A tester, who was a model, saw one `fill(linear)` in `America/St_Johns` differ from InfluxDB 1.6.7. The first guess was the zone's half hour, or the interpolation. Both were wrong: the rows
beside the repeated autumn hour held other points, and the line was drawn between those.

A check that needs no reference then settled who was right. Each point's value is its time, and each row must hold exactly the points from its own time to that of the next.
Of 6,000 random statements near the changes of seven zones, InfluxDB failed 373. Keelson failed about 270, and refused those with an offset that it knew to be cut wrongly.
Its planner cut steps rightly, but the evaluator cuts them again, and alone cuts raw points and fills gaps. It finds a step from the local time of whichever point it meets first, so its steps can overlap.

## Options

| Option | Verdict |
|---|---|
| Document the difference | Steps of 2 hours, which Grafana picks by itself, would stay wrong in Chicago. |
| Refuse whatever the evaluator gets wrong | A panel of a year would fail for the sake of one hour. |
| Hand the evaluator times in which all steps are even | `derivative`, `integral` and `elapsed` need real times. |
| Fork the evaluator | It has 28,000 lines, and its iterators are generated for five types. |
| **Hand it a stand-in zone** | Chosen, and the only one built. |

The evaluator's three rules, for cutting and for filling in each direction, are all right if the change is clear of where either clock would put the step's edges. The middle of the uneven step always is.
So the stand-in changes there, and also takes over the step's offset. With it none of the 6,000 failed, and none was refused.

A second check holds each step's start to the local clock. It first allowed an exception only in spring, and 27 of 1,500 statements broke it in autumn, with steps such as 7 minutes that do not divide the change.
The step under way keeps its length, so the next begins by the old clock. InfluxDB's steps overlap there, so it is no guide. The check now allows that one edge, and the manual states it.
