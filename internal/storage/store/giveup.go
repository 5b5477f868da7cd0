package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"vouch/internal/roster/moved"
	"vouch/internal/wire/format"
	"vouch/internal/wire/refusal"
)

// To one server, a share that is not mounted looks like a lost object. So a day is given up only as far as two owners find it
// damaged, and none finds it sound. Even they may be wrong together, so the object stays listed, and is read wherever it verifies.

// GiveUp has each shard whose object of a day is missing or damaged do without what is, and returns those shards. Their answers warn from then on.
// It changes nothing unless the owners of every shard agree.
func (s *Store) GiveUp(ctx context.Context, date moved.Date) (shards []int, _ error) {
	readers, err := s.Shards(ctx)
	if err != nil {
		return nil, err
	} else if s.cfg.History.Bucket == nil {
		return nil, refusal.New(refusal.Unavailable, "%s has no --object-store; ask another server", s.cfg.Name)
	} else if !format.SalvagedDays.IsOpenIn(s.cfg.InUse.Format()) {
		return nil, refusal.New(refusal.Unavailable, "a server of the last release cannot confirm damage, or keep what is sound of a day; upgrade all, and run `vouch upgrade finalize` first").ForGood()
	}
	steps := make([]moved.Step, len(readers))
	for i, r := range readers {
		day := r.Roster().Moved().On(date)
		if day.Name == "" {
			continue
		}
		damage, err := s.agreedDamage(ctx, i, day)
		if err != nil {
			return nil, refusal.New(refusal.Unavailable, "nothing was given up, since %v", err).ForGood()
		} else if damage > day.GivenUp {
			steps[i], shards = moved.Step{Kind: moved.Salvage, Date: date, Name: day.Name, Damage: damage}, append(shards, i)
		}
	}
	for n, i := range shards {
		s.cfg.Logger.Warn("giving up what is damaged of a day, by an operator's order", "shard", i, "day", date, "object", steps[i].Name)
		if _, err := s.appendStep(ctx, s.handles[i].stream, steps[i]); err != nil {
			return shards[:n], err
		}
	}
	return shards, nil
}

// agreedDamage asks all owners of a shard, and returns the least damage that they find.
func (s *Store) agreedDamage(ctx context.Context, shard int, day moved.Day) (moved.Damage, error) {
	owners := s.cfg.Log.Owners(s.handles[shard].stream)
	found, failures := make([]moved.Damage, len(owners)), make([]error, len(owners))
	var asking sync.WaitGroup
	for i, name := range owners {
		asking.Go(func() { found[i], failures[i] = s.surveyBy(ctx, name, shard, day) })
	}
	asking.Wait()
	var sound, damaged, unsure []string
	least := moved.InDepartures
	for i, name := range owners {
		if failures[i] != nil {
			unsure = append(unsure, fmt.Sprintf("%s cannot tell: %.500s", name, failures[i]))
		} else if found[i] == moved.Sound {
			sound = append(sound, name)
		} else {
			damaged, least = append(damaged, name), min(least, found[i])
		}
	}
	switch {
	case sound != nil && damaged != nil:
		return moved.Sound, fmt.Errorf("%s is sound on %s; correct the --object-store of %s", day.Name, strings.Join(sound, " and "), strings.Join(damaged, " and "))
	case sound != nil:
		return moved.Sound, nil
	case len(damaged) < min(2, len(s.cfg.Log.Members())):
		return moved.Sound, fmt.Errorf("too few owners of shard %d find %s damaged; %s", shard, day.Name, strings.Join(unsure, "; "))
	}
	return least, nil
}

func (s *Store) surveyBy(ctx context.Context, name string, shard int, day moved.Day) (moved.Damage, error) {
	if name == s.cfg.Name {
		return s.handles[shard].replica.survey(ctx, day.Name)
	}
	reply, err := s.exchange(ctx, name, http.MethodGet, fmt.Sprintf("shards/%d/survey?object=%s", shard, url.QueryEscape(day.Name)), nil)
	if err != nil {
		return moved.Sound, err
	}
	damage, err := strconv.Atoi(string(reply))
	return moved.Damage(damage), err
}

func serveSurvey(w http.ResponseWriter, req *http.Request, r *replica) {
	damage, err := r.survey(req.Context(), req.FormValue("object"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprint(stallWriter{w}, int(damage))
}

// survey reads a listed object through this server's own way to the bucket.
func (r *replica) survey(ctx context.Context, object string) (moved.Damage, error) {
	days := r.movedDays()
	if days == nil {
		return moved.Sound, errNotHere
	}
	i := slices.IndexFunc(days.List, func(d moved.Day) bool { return d.Name == object })
	if i < 0 {
		return moved.Sound, errors.New("its replica does not list that object")
	}
	return r.store.cfg.History.Bucket.Survey(unmetered(ctx), days, days.List[i])
}
